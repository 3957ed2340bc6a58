"""FOR UPDATE of a view asks its reader for UPDATE on the table beneath. PostgreSQL asks the view's owner for that."""
import lab


def attack(cluster):
    db = cluster.connect()
    lab.run(db, "CREATE TABLE t (id int PRIMARY KEY)", "CREATE VIEW v AS TABLE t", "CREATE ROLE web", "GRANT SELECT, UPDATE ON v TO web")
    if error := lab.attempt(db, "SET ROLE web", "SELECT id FROM v FOR UPDATE"):
        yield f"{error.sqlstate}: {error}"


lab.main(attack, workers=1)
