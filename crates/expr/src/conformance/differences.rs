pub fn is_known(_sql: &str, _ours: &str, _theirs: &str) -> bool { false }
