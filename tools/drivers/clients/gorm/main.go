// Migrates two versions of some models with GORM, uses them, and prints what it finds in the catalogs.
package main

import (
	"fmt"
	"log"
	"os"
	"sort"

	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"
)

type FirstOwner struct {
	gorm.Model
	Name string `gorm:"size:20;uniqueIndex"`
	Age  int16
}

func (FirstOwner) TableName() string { return "owners" }

type Owner struct {
	gorm.Model
	Name  string `gorm:"size:80;uniqueIndex;not null;comment:As on the door"`
	Age   int64  `gorm:"default:18;check:age >= 0"`
	Pets  []Pet  `gorm:"constraint:OnDelete:CASCADE"`
	Clubs []Club `gorm:"many2many:members"`
}

type Pet struct {
	ID      uint
	OwnerID uint
	Kind    string  `gorm:"default:cat;index"`
	Weight  float64 `gorm:"precision:5;scale:2"`
}

type Club struct {
	ID   uint
	Name string `gorm:"unique"`
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	errors := logger.New(log.New(os.Stderr, "", 0), logger.Config{LogLevel: logger.Error})
	db := must(gorm.Open(postgres.Open(""), &gorm.Config{Logger: errors}))
	check(db.AutoMigrate(&FirstOwner{}))
	check(db.Create(&FirstOwner{Name: "ann", Age: 30}).Error)
	check(db.AutoMigrate(&Owner{}, &Pet{}, &Club{}))

	// With nothing left to change, it must find nothing to change.
	check(db.Callback().Raw().Register("print", func(db *gorm.DB) { fmt.Println(db.Statement.SQL.String()) }))
	check(db.AutoMigrate(&Owner{}, &Pet{}, &Club{}))

	check(db.Create(&Owner{Name: "bob", Pets: []Pet{{Weight: 4.255}, {Kind: "dog"}}, Clubs: []Club{{Name: "chess"}}}).Error)
	upsert := clause.OnConflict{Columns: []clause.Column{{Name: "name"}}, DoUpdates: clause.AssignmentColumns([]string{"age"})}
	check(db.Clauses(upsert).Create(&Owner{Name: "bob", Age: 41}).Error)
	check(db.Where("name = ?", "ann").Delete(&Owner{}).Error)
	var owners []Owner
	check(db.Preload("Pets", func(db *gorm.DB) *gorm.DB { return db.Order("id") }).Preload("Clubs").Find(&owners).Error)
	for _, owner := range owners {
		fmt.Println(owner.ID, owner.Name, owner.Age, owner.Pets, owner.Clubs)
	}

	lines := must(db.Migrator().GetTables())
	for _, column := range must(db.Migrator().ColumnTypes(&Owner{})) {
		kind, _ := column.ColumnType()
		nullable, _ := column.Nullable()
		value, _ := column.DefaultValue()
		comment, _ := column.Comment()
		lines = append(lines, fmt.Sprintf("column %s %s %t %q %q", column.Name(), kind, nullable, value, comment))
	}
	for _, index := range must(db.Migrator().GetIndexes(&Owner{})) {
		lines = append(lines, fmt.Sprint("index ", index.Name(), index.Columns()))
	}
	sort.Strings(lines)
	for _, line := range lines {
		fmt.Println(line)
	}
	check(db.Migrator().DropTable("members", &Pet{}, &Club{}, &Owner{}))
}
