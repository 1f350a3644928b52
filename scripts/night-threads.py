#!/usr/bin/env python3
"""Runs a command that prints a night, and reports where its threads ran and waited."""
import collections, glob, os, re, shutil, subprocess, sys, tempfile, threading, time
sp = tempfile.mkdtemp()
env = dict(os.environ, JAVA_TOOL_OPTIONS=os.environ.get('JAVA_TOOL_OPTIONS', '') + f' -Xlog:safepoint:file={sp}/%p.log:tm')
child = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=env)
roles = {}
def family(pid):
    yield pid
    for f in glob.glob(f'/proc/{pid}/task/*/children'):
        try:
            for c in open(f).read().split(): yield from family(int(c))
        except OSError: pass
def snap():
    out = {}
    for pid in family(child.pid):
        try: cmd = open(f'/proc/{pid}/cmdline').read()
        except OSError: continue
        role = roles[pid] = 'w' if 'role=worker' in cmd else 'c' if 'role=coord' in cmd else 'g' if 'fake-model' in cmd else 'b'
        for t in glob.glob(f'/proc/{pid}/task/*'):
            try: name = open(t + '/comm').read().strip(); run, wait, _ = map(int, open(t + '/schedstat').read().split())
            except (OSError, ValueError): continue
            name = 'jit' if 'Compiler' in name else 'gc' if re.match('G1|GC|VM Th', name) else 'bg' if 'driver-b' in name else re.sub(r'[-#\d]', '', name)[:6]
            out[t] = (role + '.' + name, run, wait)
    return out
notes = []
def watch():
    last = snap()
    for length in map(int, os.environ.get('SPANS', '16,25').split(',')):
        t0 = time.time(); run = collections.Counter(); wait = collections.Counter()
        while time.time() - t0 < length:
            time.sleep(2.5); now = snap()
            for t, (k, r, w) in now.items():
                _, r0, w0 = last.get(t, (k, 0, 0)); run[k] += r - r0; wait[k] += w - w0
            last = now
        t1 = time.time(); d = (t1 - t0) * 1e9
        line = 'all %.1f ' % (sum(run.values()) / d) + ' '.join('%s %.1f/%.1f' % (k, r / d, wait[k] / d) for k, r in run.most_common(13))
        for role in 'wcg':
            stops = []; pids = [p for p in roles if roles[p] == role and os.path.exists(f'{sp}/{p}.log')]
            for p in pids:
                for m in re.finditer(r'\[(\d+)ms\].*Reaching safepoint: (\d+).*Total: (\d+)', open(f'{sp}/{p}.log').read()):
                    if t0 < int(m[1]) / 1e3 < t1: stops.append((int(m[3]), int(m[2])))
            if stops: line += ' |%s stop %.1f%% reach %.1f%% n%d max %dms' % (role, 100 * sum(s[0] for s in stops) / d / len(pids), 100 * sum(s[1] for s in stops) / d / len(pids), len(stops), max(stops)[0] / 1e6)
        notes.append(line)
for line in child.stdout:
    if 'Picked up' in line: continue
    print(line, end='', file=sys.stderr, flush=True)
    if line.startswith('Submitting'): threading.Thread(target=watch, daemon=True).start()
    if re.match(r'job|quota| by|analysts| small| search| estimate| nearest|scans|fault|FAILED|Exception|Done|Submitting', line):
        notes.append(re.sub(r' +', ' ', re.sub(r'queries: |calls each| s\b|after the start|, [\d.]+ points.*|of quota|; [\d.]+% of int.*', '', line.strip())))
print('\n'.join(notes)); shutil.rmtree(sp); sys.exit(child.wait())
