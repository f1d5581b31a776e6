import { Alert, Button, Code, Paper, Stack, Text, TextInput, Title } from "@mantine/core";
import { useState, type ReactNode } from "react";

import { Logo } from "../components/Logo";
import { startSession } from "./session";

export function SignInPage({ refusal }: { refusal?: string }): ReactNode {
  const [token, setToken] = useState("");
  return (
    <Paper
      component="form"
      withBorder
      shadow="sm"
      p="xl"
      maw={440}
      mx="auto"
      mt="18vh"
      onSubmit={(event) => {
        event.preventDefault();
        startSession(token.trim());
      }}
    >
      <Stack>
        <Logo />
        <Title order={1} size="h3">
          Sign in to {location.host}
        </Title>
        {refusal && <Alert color="red">Access was refused: {refusal}.</Alert>}
        <TextInput
          label="Token"
          type="password"
          required
          withAsterisk={false}
          autoFocus
          value={token}
          onChange={(event) => setToken(event.target.value)}
        />
        <Button type="submit">Sign in</Button>
        <Text size="sm" c="dimmed">
          <Code>lantern token create</Code> issues one. It stays in this tab until you sign out or close it.
        </Text>
      </Stack>
    </Paper>
  );
}
