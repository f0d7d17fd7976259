# A tenant's token makes a server take gigabytes of memory with requests that are within the limits on bodies, and are refused in the end

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** the node passes 3,000 MB within seconds, with a quarter of the requests that the token may make.

**Cause, as read in the code:** probably operation/admin/patch.go decodes the body into `any`, and then again four times; provision/directory/queue.go goes through the whole list after `listed` has refused its length.

**Test.** [The script](../../test/repro/api-tenants-refused-body-exhausts-memory) has the steps, and is expected to fail.
