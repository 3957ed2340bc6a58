//! Gives an owner to what release 0.2 has left without one. That can come with an upgrade or a restore.

use weir_jobs::Migrations;
use weir_plan::RoleId;
use weir_sql::ddl::Ddl;
use weir_txn::Gateway;
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Request;

/// Does so unless the catalog is known to be sound at its version. It falls to the first worker that is up.
pub(crate) async fn adopt(gateway: &Gateway, migrations: &Migrations, sound_version: &mut u64) {
    let head = gateway.stream().head().outline();
    let (catalog, placement) = (&head.state.catalog, &head.state.placement);
    let first = placement.up_workers().iter().min().copied();
    if *sound_version == catalog.version()
        || placement.worker_at(gateway.endpoint().address()) != first
    {
        return;
    }
    let Some(ddl) = Ddl::to_adopt_orphans(catalog) else {
        *sound_version = catalog.version();
        return;
    };
    let request = Request { ddl, role: RoleId::ROOT, needs: Default::default(), statement: None };
    match migrations.run(request, Guard::default()).await {
        Ok((_, notices)) => notices.iter().for_each(|it| tracing::warn!("{}", it.message)),
        Err(error) => tracing::info!(%error, "some objects have no owner yet"),
    }
}
