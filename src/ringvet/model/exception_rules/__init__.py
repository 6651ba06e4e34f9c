"""A bank's legitimate rows that resemble fraud, such as payroll. See docs/threat-model.md."""
