class ChangeForum < ActiveRecord::Migration[6.1]
  def change
    rename_column :stories, :heading, :title
    rename_table :tokens, :keys
    change_column_null :stories, :title, false, ""
    add_index :stories, %i[author_id score], order: { score: :desc }, where: "author_id > 0"
    add_check_constraint :authors, "stories_count >= 0", name: "no_debt"
    reversible do |direction|
      direction.up { change_column :stories, :score, :decimal, precision: 8, scale: 2 }
      direction.down { change_column :stories, :score, :integer }
    end
  end
end
