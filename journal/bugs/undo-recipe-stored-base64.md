# The recipe for a bad deploy stored a vector as text

**Found** by a model tester of the recovery procedures. After a bad vector declaration was undone, a good patch of that field gave the string `AADAPwAAIEA=`, and no failure.

**Cause.** The feed's `resolutions` keeps a patch as it was sent, and the Python SDK sends arrays for declared fields as base64.

**Fix.** The recipe follows the schema through the feed, and decodes the strings that a patch set in vector fields. A first version read the schema at each patch with a string, which is a past read for each commit.

**Test.** `test_recipe_for_a_bad_deploy_repeats_a_patch_with_a_vector` failed before the fix.

**Cost.** None measured. An upsert's vector stays rounded to f32, since only that was stored.
