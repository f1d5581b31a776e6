import { Button, Stack, Textarea } from "@mantine/core";
import { skipToken, useQuery } from "@tanstack/react-query";
import { useState, type ReactNode } from "react";

import { submitLink } from "../api/hooks";
import { fetchJson, getTenantPath } from "../api/http";
import { stringifyJson, type Json } from "../api/json";
import { JsonValue } from "../components/JsonValue";
import { QueryView } from "../components/QueryView";
import { Section } from "../components/Section";
import { createTenantLink, type TabProps } from "../route";

const EXAMPLE_BODY = stringifyJson({ queries: [{ type: "scan", limit: 10 }] }, 2);

/** Sends any body to `/query`, for what the forms cannot express. */
export function RequestTab({ tenant, parameters }: TabProps): ReactNode {
  return <RequestEditor key={parameters.toString()} tenant={tenant.name} body={parameters.get("body")} />;
}

function RequestEditor({ tenant, body }: { tenant: string; body: string | null }): ReactNode {
  const [input, setInput] = useState(body ?? EXAMPLE_BODY);
  const query = useQuery({
    queryKey: ["tenant", tenant, "request", body],
    queryFn: body === null ? skipToken : ({ signal }) => fetchJson<Json>(getTenantPath(tenant, "/query"), signal, body),
  });
  return (
    <div className="request-grid">
      <Section title="Request" note={`POST ${getTenantPath(tenant, "/query")}`}>
        <Stack gap="xs">
          <Textarea
            aria-label="Request body"
            rows={18}
            resize="vertical"
            spellCheck={false}
            classNames={{ input: "identifier" }}
            value={input}
            onChange={(event) => setInput(event.target.value)}
          />
          <Button onClick={() => submitLink(tenant, createTenantLink(tenant, "request", { body: input }))}>Run</Button>
        </Stack>
      </Section>
      <Section title="Reply">
        {body !== null && <QueryView query={query}>{(reply) => <JsonValue value={reply} />}</QueryView>}
      </Section>
    </div>
  );
}
