# The documents do not say that an unread stream is closed

**Status:** fixed. **Found by:** a developer.

**How it showed.** By reading: a client that stops reading loses its stream 60 s after its buffers have filled, and `docs/embedding.md` did not say so.

**Cause.** The limit keeps [connections from piling up](api-connections-can-be-used-up.md), and was left out of the page.

**Fix.** The page says it. A client that resumes from its cursor misses nothing.

**Test.** None: only the page has changed.

**Cost.** None.
