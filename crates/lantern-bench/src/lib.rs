//! Workloads, fault schedules and reports.
