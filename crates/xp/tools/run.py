#!/usr/bin/env python3
"""Plays a cut-down rush, changes switches between windows, and samples each thread's CPU."""
import sys,os,subprocess,time,json,argparse,shutil,glob,ctypes,struct,random,re
p=argparse.ArgumentParser()
for k,v in dict(bin='target/release/pennyrail',cc='29-31',nodes=6,shards=8,load=.3,clients=3000,riders=2000000,merchants=200000,w=1.0,dur=30,ramp=4,warm=0.,auto=0,
  base='trace=8',sets='',factors='',perf=0,extra='',steal='',flags='--tls --http',above=20000,real=0,judge=0,perf_at='',perf_for=20).items():p.add_argument('--'+k,type=type(v),default=v)
p.add_argument('dir');a=p.parse_args()
D=os.path.abspath(a.dir);shutil.rmtree(D,ignore_errors=True);os.makedirs(D+'/tmp')
t=real=open('scenarios/production-rush.toml').read()
def rate(m):
    r=json.loads(m[1].replace('_',''));lo,hi=r[0][1],max(x for _,x in r)
    if lo==0 and a.auto:return f'rate = [[0, 0], [{a.ramp+2}, 0], [{a.ramp+4}, {int(hi*a.load)}]]'
    return f'rate = [[0, {int(hi*.03*a.load)}], [{a.ramp}, {int(hi*a.load)}]]'
t=re.sub(r'rate = (\[\[.*\]\])',rate,t);t=re.sub(r'\[expect\]\n.*\n.*\n','',t)
for k,v in dict(duration=a.dur,nodes=a.nodes,shards=a.shards,riders=a.riders,merchants=a.merchants,count=a.clients,split_above=a.above,merge_below=a.above*2//5,autoscale='true' if a.auto else 'false').items():t=re.sub(rf'(?m)^{k} = .*',f'{k} = {v}',t)
t=t.replace('count = 1_000_000',f'count = {min(a.riders//2,1000000)}')
if a.real:t=re.sub(r'rate = (\[\[.*\]\])',lambda m:'rate = '+json.dumps([[s,int(r*a.real)] for s,r in json.loads(m[1].replace('_',''))]),real)
open(D+'/s.toml','w').write(t+a.extra.replace('\\n','\n'))
def switch(s):open(D+'/sw','w').write(s+' '+a.base);os.rename(D+'/sw',D+'/switches')
open(D+'/switches','w').write(re.sub(r'trace=\d+','',a.base))
pr=subprocess.Popen([a.bin,'drill',D+'/s.toml','--report',D+'/r.json','--keep',D+'/k']+(['--client-cores',a.cc] if a.cc else [])+a.flags.split(),env=dict(os.environ,XP=D,TMPDIR=D+'/tmp'),stdout=open(D+'/out','w'),stderr=subprocess.STDOUT)
def procs():
    r={pr.pid:'drill'}
    for f in glob.glob(f'/proc/{pr.pid}/task/*/children'):
        try:
            for k in open(f).read().split():r[int(k)]='gen' if 'drill-clients' in open(f'/proc/{k}/cmdline').read() else 'node'
        except OSError:pass
    return r
names={}
def threads():
    for pid,k in P.items():
        try:tids=os.listdir(f'/proc/{pid}/task')
        except OSError:continue
        for tid in map(int,tids):
            try:
                if tid not in names:names[tid]=k+':'+('main' if tid==pid else open(f'/proc/{pid}/task/{tid}/comm').read().strip())
                yield pid,tid,names[tid]
            except OSError:pass
allc=sorted(os.sched_getaffinity(0));cc=range(int(a.cc.split('-')[0]),int(a.cc.split('-')[-1])+1) if a.cc else [];nc=[c for c in allc if c not in cc]
def sample():
    r={}
    for pid,tid,n in threads():
        try:r[tid]=[n]+[int(x) for x in open(f'/proc/{pid}/task/{tid}/schedstat').read().split()]+[int(open(f'/proc/{pid}/task/{tid}/io').read().split()[11]) if n.split(':')[1][:3] in('log','sna','arc') else 0]
        except OSError:pass
    st=[[int(x) for x in l.split()[1:]] for l in open('/proc/stat') if l[3]!=' ' and l.startswith('cpu')]
    disk=[sum(x) for x in zip(*[[int(x) for x in l.split()[3:]] for l in open('/proc/diskstats') if re.fullmatch(r'vd.|sd.|nvme.n.',l.split()[2])])]
    mem=0
    for p,k in P.items():
        try:mem+=(k=='node')*int(open(f'/proc/{p}/statm').read().split()[1])/256
        except OSError:pass
    return dict(t=time.time(),disk=disk,mem=mem,th=r,cpu=[sum(x) for x in zip(*[st[c] for c in nc])])
libc=ctypes.CDLL(None,use_errno=True)
def sched(tid,slice_us,policy=0):libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,policy,0,0,0,slice_us*1000,0,0),0)
state=[{}]
def outside(s):
    o={k:int(v) for k,v in (x.split('=') for x in (a.base+' '+s).split() if x.startswith('_'))}
    state[0]=o;nodes=[p for p,k in P.items() if k=='node']
    for pid,tid,n in threads():
        if not n.startswith('node'):continue
        try:
            c=nc[:o.get('_cores',999)]
            if '_pin' in o:i=nodes.index(pid);c=[c[i]] if n=='node:main' else c
            if '_pin' in o and n!='node:main' and o['_pin']==2:c=c[len(nodes):]
            if '_pin' in a.factors+a.sets+a.base:os.sched_setaffinity(tid,c)
            k={'node:main':'_loop','node:log':'_log','node:clients':'_edge'}.get(n)
            if k:sched(tid,o.get(k,100*(k=='_log')),o.get(k+'p',0))
            if n in('node:archive','node:heap','node:snapshots','node:door') and '_back' in a.factors+a.sets+a.base:sched(tid,0,o.get('_back',0))
            if n=='node:apply':sched(tid,0,o.get('_apply',0))
        except OSError:pass
while pr.poll() is None and 'gen' not in procs().values():time.sleep(.05)
if cc:os.sched_setaffinity(0,cc)
time.sleep(1);P=procs();W=[];switch('')
def clocked():
    try:return all(os.path.getsize(f'{D}/marks.g{g}') for g,k in P.items() if k=='gen')
    except OSError:return True
for _ in range(200):
    if clocked():break
    time.sleep(.05)
t0=time.time();time.sleep(a.warm);P=procs();sets=a.sets.split(',');x=sample();order=[]
if a.steal:
    at,span,count=map(float,a.steal.split(','))
    time.sleep(at);hogs=[subprocess.Popen(['taskset','-c',','.join(map(str,allc)),'timeout',str(span),'sh','-c','while :; do :; done']) for _ in range(int(count))]
while time.time()+a.w<t0+a.dur-1-a.perf and pr.poll() is None:
    if not order:order=random.sample(sets,len(sets))
    s=order.pop()
    if a.factors:s=' '.join(random.choice(['']+f.split('|')) for f in a.factors.split(','))
    if a.perf_at and time.time()>t0+float(a.perf_at.split(',')[0]):
        at,_,a.perf_at=a.perf_at.partition(',');subprocess.Popen(['perf','record','-q','-e','cpu-clock','-F','997',*['-g']*(a.perf_for<10),'-k','monotonic','-a','-o',f'{D}/perf.{at}','--','sleep',str(a.perf_for)])
    tb=time.time();switch(s);outside(s);time.sleep(max(0,tb+a.w-time.time()));y=sample();W.append(dict(s=s,a=x,b=y));x=y
0 and sum(int(open(f'/proc/{p}/statm').read().split()[1]) for p,k in P.items() if k=='node')/256 if pr.poll() is None else 0
if a.perf:
    time.sleep(.4);switch('trace=0');outside('')
    subprocess.run(['perf','record','-q','-e','cpu-clock','-F','1999','-g','-o',D+'/perf.data','-p',','.join(str(p) for p,k in P.items() if k=='node'),'--','sleep',str(a.perf-1)])
time.sleep(max(0,t0+a.dur+1-time.time()));os.sched_setaffinity(0,allc)
if not a.judge:
    for p in P:
        try:os.kill(p,9)
        except OSError:pass
pr.wait()
json.dump(dict(W=W,t0=t0,mono=time.time()-time.monotonic(),args=vars(a)),open(D+'/w.json','w'))
for f in glob.glob(D+'/k/**/*.log',recursive=True):shutil.copy(f,D+'/'+f[len(D)+3:].replace('/','.'))
shutil.rmtree(D+'/k',ignore_errors=True);shutil.rmtree(D+'/tmp',ignore_errors=True)
try:
    r=json.load(open(D+'/r.json'));f=lambda k:f"{r[k]['p50']:.1f}/{r[k]['p99']:.1f}"
    print(os.path.basename(D),'ok' if r['passed'] else 'FAILED','commit',f('commit_ms'),'whole',f('handoff_whole_ms'),'seal',f('handoff_seal_ms'),'settle',f('settle_ms'),'lag',f('generator_lag_ms'),
      f"max {r['longest_wait_ms']:.0f} gap {r['longest_gap_ms']:.0f} splits {r['splits']} cpu {r['server_cpu_s']:.0f} rss {r['server_peak_rss_mb']:.0f} open/s {r['opened_per_s']:.0f}")
except Exception as e:a.judge and print(open(D+'/out').read()[-1500:])
