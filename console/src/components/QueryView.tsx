import { Alert, Group, Loader } from "@mantine/core";
import type { UseQueryResult } from "@tanstack/react-query";
import type { ReactNode } from "react";

/** Shows `error`, or a spinner while there is none. */
export function PendingResult({ error }: { error: Error | null }): ReactNode {
  if (error) return <Alert color="red">{error.message}</Alert>;
  return (
    <Group justify="center" p="xl">
      <Loader size="sm" aria-label="Loading" />
    </Group>
  );
}

/** Renders the data of `query`. After a failed refresh it shows the error, never the old data. */
export function QueryView<T>({
  query,
  children,
}: {
  query: UseQueryResult<T>;
  children: (data: T) => ReactNode;
}): ReactNode {
  return query.isSuccess ? children(query.data) : <PendingResult error={query.error} />;
}
