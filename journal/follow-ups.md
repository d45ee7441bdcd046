# Follow-ups
