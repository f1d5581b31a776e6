//! Tenant table, routing, takeovers, tail bound, memory budget and admission.
