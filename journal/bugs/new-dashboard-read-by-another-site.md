# A web page could read the dashboard of a node on loopback

**Status:** fixed

**How it showed.** A request with a foreign `Host` was answered. So a page that pointed its own name at loopback could read the views' names and hot keys. No browser was tried.

**Cause.** Without certificates, HTTP trusted whatever could connect.

**Fix.** Such a node refuses a name with a dot, unless it is an IP address, under `localhost`, or that of `--http`. `/ready` still answers anyone.

**Test.** `crates/weir/tests/security.rs`: `a_node_on_loopback_answers_no_page_of_another_site`.

**Cost.** A proxy in front of such a node must send `localhost`, or the node must have `--insecure`.
