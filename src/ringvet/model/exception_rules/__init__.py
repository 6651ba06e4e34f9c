"""A bank's legitimate rows that resemble fraud, such as payroll. See docs/exceptions.md."""
