# L5. A stranger finds a hidden validator

**Status:** fixed. **Found by:** outside review.

**How it showed.** A probe in a sentry's name, from any address, got an echo with the hidden member's key. Enough false initiations got a cookie.

**Cause.** Both name their sender by a key of the public roster, and proved nothing.

**Fix.** Probes and initiations to a pin carry a pass, from the Diffie-Hellman of the two link keys. A node without an address in the roster answers nothing else. A check of the source address would have left out pins that have none, or that move. Which members are its sentries can still be found, and an eavesdropper on the link can repeat a pass.

**Test.** `a_hidden_member_echoes_its_sentry_from_anywhere_and_no_stranger_who_names_it` and `a_hidden_member_sends_no_cookie_to_a_stranger_who_names_its_sentry` in `crates/rhizome-overlay/tests/overlay/strangers.rs`. Real processes: `audit/links.py hidden`, 3 of 3.

**Cost.** Wire: 16 bytes more in a probe or an initiation to a pin. One Diffie-Hellman for each pin at a start or a reload.
