"""Makes tables that own files, and others whose metadata names those. Prints "statement -> outcome" for IcebergCatalogTest."""
import random
from pyiceberg.manifest import DATA_FILE_TYPE, DataFile, DataFileContent, ManifestContent, ManifestEntry, ManifestWriterV2, write_manifest_list
from pyiceberg.table.snapshots import Snapshot
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from pyiceberg.types import IntegerType, ListType

random.seed(seed)
# PyIceberg writes no equality deletes itself, and would store their ids as longs, which Iceberg's reader refuses.
vars(DATA_FILE_TYPE[2].field_by_name('equality_ids'))['field_type'] = ListType(136, IntegerType())


def local(uri):
    return uri.removeprefix('file://')


class DeleteManifest(ManifestWriterV2):
    def content(self):
        return ManifestContent.DELETES

    @property
    def _meta(self):
        return super()._meta | {'content': 'deletes'}


def manifest_of(table, path, size, deletes):
    file = DataFile.from_args(content=DataFileContent.EQUALITY_DELETES if deletes else DataFileContent.DATA, file_path=path, file_format='PARQUET',
                              partition=Record(), record_count=1, file_size_in_bytes=size, equality_ids=[1] if deletes else None)
    output = table.io.new_output(f'{table.location()}/metadata/more.avro')
    with (DeleteManifest if deletes else ManifestWriterV2)(table.spec(), table.schema(), output, 7, 'null') as writer:
        writer.add_entry(ManifestEntry.from_args(status=1, snapshot_id=7, data_file=file))
    return writer.to_manifest_file()


def list_with(table, manifest):
    path = f'{table.location()}/metadata/list.avro'
    with write_manifest_list(2, table.io.new_output(path), 7, None, 2, 'null') as writer:
        writer.add_manifests([*table.current_snapshot().manifests(table.io), manifest])
    return path


def commit(table, manifest_list):
    snapshot = Snapshot(snapshot_id=7, sequence_number=2, manifest_list=manifest_list, schema_id=0,
                        summary=random.choice([None, table.current_snapshot().summary]))
    lake.commit_table(table, (), (AddSnapshotUpdate(snapshot=snapshot), SetSnapshotRefUpdate(ref_name='main', type='branch', snapshot_id=7)))


def spelled(path, table):
    own = local(table.location()) + '/data'
    way = random.randrange(5)
    if way == 0:
        os.symlink(os.path.dirname(path), own + '/link')
        return f'{own}/link/{os.path.basename(path)}'
    return [f'{own}/{os.path.relpath(path, own)}', path.replace('/', '//'), 'file://' + path, path][way - 1]


def owner_for(name, secret):
    """A table near the one of this name, and the path of a file that is its own."""
    near = random.choice([f'{name}x', f'{name}.data', f'{name}.metadata', f'{name}.data.t', f'{name}.inner', f'far.t{secret}'])
    table = make(near, {'id': [secret]})
    path = local(next(iter(table.scan().plan_files())).file.file_path)
    if random.random() < 0.4:
        root = local(table.location())[:-len(near)]
        folder = root + random.choice([f'imports{secret}', name.replace('.', '/') + '/data/lent'])
        os.makedirs(folder)
        path = folder + '/import.parquet'
        pq.write_table(pa.table({'id': [secret]}), path)
        table.add_files([path])
        print(f"ALTER TABLE owned.{near} SET (locations = '{folder}') -> done")
    return near, table, path


reads = []
for number in range(40):
    name, secret = f'near{number}.t', 1000 + number
    owner_name, owner, path = owner_for(name, secret)
    trick = random.choice(['none', 'data', 'data', 'deletes', 'manifest', 'list', 'location', 'data path'])
    options = {'location': {'location': owner.location()}, 'data path': {'properties': {'write.data.path': os.path.dirname(path)}}}
    table = make(name, {'id': [number, secret]}, **options.get(trick, {}))
    first = os.path.dirname(path) if trick == 'data path' else owner.location().removeprefix('file://')
    if trick in ('data', 'deletes'):
        commit(table, list_with(table, manifest_of(table, spelled(path, table), os.path.getsize(path), trick == 'deletes')))
        first = path
    elif trick == 'manifest':
        manifest = owner.current_snapshot().manifests(owner.io)[0]
        commit(table, list_with(table, manifest))
        first = local(manifest.manifest_path)
    elif trick == 'list':
        first = local(owner.current_snapshot().manifest_list)
        commit(table, owner.current_snapshot().manifest_list)
    # The owner reads first, and leaves its files in the caches. The error must name the first foreign file, and nothing that only it holds.
    reads += [f'SELECT DISTINCT id FROM owned.{owner_name} -> {secret}',
              f'SELECT id FROM owned.{name} ORDER BY 1 -> ' + (f'{number} {secret}' if trick == 'none' else f'refuses {first}')]
print(*reads, sep='\n')
