class CreateForum < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :authors, comment: "Who writes" do |t|
      t.string :name, null: false, limit: 40
      t.inet :address
      t.integer :stories_count, default: 0, null: false
      t.timestamps
      t.index "lower(name)", unique: true, name: "one_name"
    end
    create_table :stories do |t|
      t.references :author, null: false, foreign_key: { on_delete: :cascade }
      t.string :heading
      t.integer :score, default: 0
      t.string :tags, array: true, default: []
      t.jsonb :extra, default: {}
    end
    create_join_table :authors, :stories
    create_table(:tokens, id: :uuid) { |t| t.interval :lifetime }
  end
end
