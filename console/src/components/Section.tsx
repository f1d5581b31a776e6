import { Group, Paper, Text, Title } from "@mantine/core";
import type { ReactNode } from "react";

interface SectionProps {
  title: string;
  note?: ReactNode;
  children: ReactNode;
}

export function Section({ title, note, children }: SectionProps): ReactNode {
  return (
    <Paper component="section" aria-label={title} withBorder p="md" miw={0}>
      <Group justify="space-between" mb="xs">
        <Title order={2} size="h5">
          {title}
        </Title>
        <Text size="xs" c="dimmed">
          {note}
        </Text>
      </Group>
      {children}
    </Paper>
  );
}

export function Statistic({ title, note, children }: SectionProps): ReactNode {
  return (
    <Paper role="group" aria-label={title} withBorder px="md" py="sm">
      <Text size="sm" c="dimmed">
        {title}
      </Text>
      <Text component="data" display="block" fz={24} fw={650}>
        {children}
      </Text>
      <Text size="xs" c="dimmed">
        {note}
      </Text>
    </Paper>
  );
}

export function EmptyMessage({ children }: { children: ReactNode }): ReactNode {
  return (
    <Text size="sm" c="dimmed" py="xs">
      {children}
    </Text>
  );
}
