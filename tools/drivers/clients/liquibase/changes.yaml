databaseChangeLog:
  - changeSet:
      id: first
      author: ann
      changes:
        - createTable:
            tableName: authors
            remarks: Who writes
            columns:
              - column: { name: id, type: bigint, autoIncrement: true, constraints: { primaryKey: true } }
              - column: { name: name, type: varchar(40), constraints: { unique: true, nullable: false } }
              - column: { name: mentor, type: bigint, constraints: { references: authors(id), foreignKeyName: taught } }
        - insert: { tableName: authors, columns: [column: { name: name, value: Ann }] }
        - modifyDataType: { tableName: authors, columnName: name, newDataType: text }
  - changeSet:
      id: second
      author: ann
      preConditions: [foreignKeyConstraintExists: { foreignKeyName: taught, foreignKeyTableName: authors }]
      changes:
        - addColumn: { tableName: authors, columns: [column: { name: karma, type: int, defaultValueNumeric: 1 }] }
        - createIndex: { tableName: authors, indexName: by_karma, columns: [column: { name: karma, descending: true }] }
        - createSequence: { sequenceName: tickets }
        - createView: { viewName: names, selectQuery: SELECT name FROM authors }
