# Unread documents were outside every budget

Status: fixed

Found by an independent model tester of the core. 16,000 connections each held an encoded trace, which took an operator past a limit of 600 MiB.

Documents now count against a fair budget of 32 MiB until they are written. A client beyond its share gets 429, but always may have one.

Test: `api.TestUnreadDocumentsBlockOnlyTheirOwnClient`.
