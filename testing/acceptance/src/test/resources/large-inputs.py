# Writes OutsideInputsTest's inputs into the current folder. It runs in Lake.python.
import gzip, json, lzma, pathlib, random


def write(name, lines):
    with (gzip.open if name.endswith('.gz') else open)(name, 'wt') as file:
        file.writelines(line + '\n' for line in lines)


def parquet(name, columns, **options):
    pq.write_table(pa.table(columns), name, compression='zstd', **options)


random.seed(48)
long_texts = [random.randbytes(5_000).hex() * 1_000 for _ in range(2)]
long_lists = [list(range(1_000_000))] * 2

for name in 'long-fields.csv', 'long-fields.csv.gz':
    write(name, ['id,body'] + ['1,' + text for text in long_texts])
write('one-field.csv.gz', ['id,body', '1,' + 'x' * 300_000_000])
pathlib.Path('large-dictionary.csv.xz').write_bytes(lzma.compress(b'id,body\n' + b'1,text\n' * 100_000, preset=9))
write('many-columns.csv', [','.join(f'c{i}' for i in range(1_500))] + [','.join(['1234'] * 1_500)] * 300)
write('long-fields.json', (json.dumps({'body': text}) for text in long_texts))
write('long-lists.json', (json.dumps({'list': each}) for each in long_lists))
write('many-keys.json', (json.dumps({f'key{i}': i}) for i in range(100_000)))
parquet('large-page.parquet', {'body': ['x' * 100_000] * 1_000}, use_dictionary=False, data_page_size=1 << 30)
parquet('long-lists.parquet', {'list': long_lists})
parquet('large-footer.parquet', {f'c{i}': range(1_000) for i in range(100)}, row_group_size=1)
pathlib.Path('large.png').write_bytes(b'\x89PNG\r\n\x1a\n' + random.randbytes(24_000_000 - 8))

os.mkdir('wide')
for i in range(6):
    parquet(f'wide/{i}.parquet', {f'c{n}': range(5) for n in range(1_500)}, row_group_size=1)

os.mkdir('many')
for i in range(500):
    write(f'many/{i}.csv', ['id,body', f'{i},text'])
    parquet(f'many/{i}.parquet', {'id': [i]})

make('large.properties', {'id': [1]}, properties={f'key{i}': 'x' * 1_000 for i in range(10_000)})
rows = pa.table({'id': range(500)} | {f'c{i}': range(500) for i in range(20)})
table = lake.create_table('large.files', rows.schema)
table.update_spec().add_identity('id').commit()
table.append(rows)
