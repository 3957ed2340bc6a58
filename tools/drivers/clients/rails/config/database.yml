development:
  adapter: postgresql
  encoding: unicode
  database: site
