# `dial_extensions` lets an outside caller into an internal meeting, and through a panic button to the emergency service

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** the first caller is in the meeting and hears it. The second is put through to 911 on the tenant's trunk, exempt from every limit.

**Cause, as read in the code:** internal/call/menu/menu.go, choose takes every kind of extension but parking, and does not ask routing.IsEmergency.

**Test.** [The script](../../test/repro/office-menu-lets-outsider-into-room) has the steps, and is expected to fail.
