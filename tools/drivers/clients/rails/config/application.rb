require "rails"
require "active_record/railtie"

class Site < Rails::Application
  config.root = File.dirname(__dir__)
  config.eager_load = false
  config.secret_key_base = "not a secret"
  config.active_record.schema_format = ENV.fetch("FORMAT", "ruby").to_sym
end
