# Three small mismatches with Azure

**Found by** a model tester who had not written the code, by reading Microsoft's documents. Nothing has run against Azure itself.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Errors omitted the request id | Azure has no `RequestId` element | The id comes from its line in `Message`, if it is a single identifier | `error_has_the_request_id_and_no_other_text_of_the_message` |
| No managed identity on Container Apps or App Service | Only `AZURE_*` variables were read | `IDENTITY_ENDPOINT` is read too, and `AZURE_MSI_ENDPOINT` takes precedence | `platform_sets_the_identity_endpoint_unless_the_user_does`, which checks the setting and fetches no token |
| `check-store` did not send the request of a page of tenants | It never combined a start key with a delimiter | It does | The defect `RefusedStartAfterWithDelimiter` of `each_defect_fails_its_check` |
