# An export deleted foreign files in `by-hash`

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** `.htaccess` and `index.html` vanished there.
- **Cause.** It removed each entry that neither `InRelease` named.
- **Fix.** It removes only a file that is named by its own SHA-256.
- **Cost.** One more read of an old index.
- **Test.** The script.
