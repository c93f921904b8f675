#!/usr/bin/env python3
"""see.py RUN [b] [m] [p] [t] [s] [h]: waits and CPU for each set of switches. b: stages. m: moving payers. p: the loop's phases. t: threads. s: seconds."""
import sys,json,glob,collections,numpy as np
D=sys.argv[1];opt=sys.argv[2:];J=json.load(open(D+'/w.json'));ms=[]
for i,f in enumerate(glob.glob(D+'/marks.*')):
    b=open(f,'rb').read();m=np.frombuffer(b[:len(b)//40*40],dtype='<i8').reshape(-1,5);ms.append(np.c_[m,np.full(len(m),i)])
M=np.vstack(ms);M=M[np.argsort(M[:,0],kind='stable')];K=collections.defaultdict(lambda:np.zeros((0,6),dtype=np.int64))
for k in np.unique(M[:,1]):K[k]=M[M[:,1]==k]
word=lambda w:int(w).to_bytes(8,'little',signed=True).rstrip(b'\0').decode()
def find(k,ids,last=False):
    m=K[k][::-1] if last else K[k]
    if not len(m):return np.zeros((len(ids),6),dtype=np.int64)
    u,i=np.unique(m[:,2],return_index=True);j=np.minimum(np.searchsorted(u,ids),len(u)-1);return m[i[j]]*(u[j]==ids)[:,None]
def first(m,col,want):
    v=np.maximum.accumulate(m[:,col]) if len(m) else np.zeros(0);return np.vstack([m,np.zeros((1,6),dtype=np.int64)])[np.searchsorted(v,want)]
P=K[1];kind=P[:,3]>>40;P[:,3]&=2**40-1;K[5][:,3]&=2**40-1;ids=P[:,2];due=P[:,0]-P[:,3];d={k:find(k,ids) for k in(2,3,4,6,7,8,9,17,18,19)};T={k:v[:,0].copy() for k,v in d.items()}
wait=np.where(T[19]>0,T[19]-due,10**7)/1e3;key=P[:,4].view('u8') if P[:,4].flags.c_contiguous else P[:,4].copy().view('u8')
for k,prev in((2,P[:,0]),(3,None),(4,None)):
    if k==3:prev=T[2]
    if k==4:prev=T[3];T[4][T[4]>T[6]]=0
    T[k]=np.where(T[k]>0,T[k],prev)
T[18]=np.where(T[18]>0,T[18],T[19])
F=np.zeros((len(P),7),dtype=np.int64)
for L in np.unique(d[9][:,3]):
    if not L:continue
    sel=np.flatnonzero(d[9][:,3]==L);idx=d[9][sel,4];a={k:K[k][K[k][:,2]==L] for k in(10,11,15,16)}
    for n in np.unique(a[10][:,5]):
        on=lambda m:m[m[:,5]==n]
        r=first(on(a[10]),3,idx);w=first(on(a[11]),3,idx);fl=first(on(K[14]),2,w[:,4]);sy=first(on(K[13]),2,w[:,4]);ack=first(on(a[15]),3,idx)
        if not len(on(a[15])):continue
        got=first(a[16][a[16][:,4]==on(a[15])[0,4]],3,idx);beg=sy[:,0]-sy[:,3]
        f=np.c_[r[:,0],w[:,0],np.minimum(fl[:,0],beg),beg,sy[:,0],ack[:,0],got[:,0]]
        ok=(f>0).all(1)&(f[:,6]>F[sel,6])&(f[:,6]<=T[17][sel]);F[sel[ok]]=f[ok]
names='genlag connwait edge-in gather link to-loop payee beat to-fol f-turn f-linger f-queue f-sync f-wake ack apply back gen-in'.split()
S=np.diff(np.c_[due,P[:,0],T[2],T[3],T[4],T[6],T[7],T[8],T[9],F,T[17],T[18],T[19]],axis=1)/1e3;whole=(np.abs(S)<1e4).all(1)
moving=np.zeros(len(P),bool);seal=moving.copy();nearseal=moving.copy();H=collections.defaultdict(dict);hs=[]
for t,_,st,lo,hi,_ in K[40].tolist():
    if word(st)=='Begun':H[lo,hi]={};hs.append((lo%2**64,hi%2**64,H[lo,hi]))
    H[lo,hi].setdefault(word(st),t)
for lo,hi,h in hs:
    h={'Activate':2**62,'Sealed':2**62,**h}
    own=(key>=np.uint64(lo))&(key<=np.uint64(hi));moving|=own&(due<J['W'][-1]['b']['t']*1e6)&(due>=h['Begun'])&(due<=h['Activate']+2e6);seal|=own&(abs(due-h['Sealed'])<1e6);nearseal|=own&(due>h['Sealed']-12e3)&(due<h['Activate']+5e3)
pc=lambda w,p:np.percentile(w,p) if len(w) else 0
T0=P[0,0]/1e6
def within(t,ws,skip=0):
    edges=np.array([[w['a']['t']*1e6+skip,w['b']['t']*1e6] for w in ws]).ravel();return np.searchsorted(edges,t,'right')%2==1
def bands(x):
    y=np.flatnonzero(x&whole);y=y[np.argsort(wait[y])];n=len(y);return [S[y[int(n*a):int(n*b)]].mean(0) if n>200 else np.zeros(len(names)) for a,b in((.4,.6),(.975,.997))]
every=int([x for x in J['args']['base'].split() if 'trace' in x][0][6:]);end=J['W'][-1]['b']['t']*1e6-5e5;ended=due<end;moving&=ended;seal&=ended
f=lambda x:f'{pc(wait[x],50):.1f}/{pc(wait[x],90):.1f}/{pc(wait[x],99):.1f}'
G=collections.OrderedDict()
for o in [o for o in opt if '-' in o] or ['10-45','50-100']:
    lo,hi=map(float,o.split('-'))
    for w in J['W']:
        if lo<=w['a']['t']-T0<hi:G.setdefault(o+(' '+w['s'] if not J['args']['factors'] else ''),[]).append(w)
print('moving',f(moving),'seal',f(seal),'seal less gap',f(seal&~nearseal),'gap',f(nearseal),f'share {nearseal.sum()/max(1,seal.sum()):.3f}','| by kind',*[f(moving&(kind==k)) for k in range(3)],'| all',f(ended),f'max {wait[ended].max():.0f} mem {max(w["b"]["mem"] for w in J["W"]):.0f}')
print('handoffs',*[f"{h['Begun']/1e6-T0:.0f}+{(h['Sealed']-h['Begun'])/1e6:.1f}:{(h['Activate']-h['Sealed'])/1e3:.0f}" for _,_,h in hs if 'Activate' in h and 'Sealed' in h and 'Begun' in h])
cols=[moving&(kind==0),moving&(kind==1),nearseal]
for s,ws in sorted(G.items()):
    x=within(due,ws,1e5)&ended;sp=sum(w['b']['t']-w['a']['t'] for w in ws);c=collections.Counter();q=collections.Counter();k=collections.Counter();each=collections.Counter();io=collections.Counter()
    for w in ws:
        for t,v in w['b']['th'].items():
            o=w['a']['th'].get(t,[0,0,0,0,0]);io[v[0]]+=v[4]-o[4];c[v[0]]+=v[1]-o[1];q[v[0]]+=v[2]-o[2];k[v[0]]+=v[3]-o[3]
            if v[0]=='node:main':each[t]+=v[1]-o[1]
    cpu=sum(np.array(w['b']['cpu'])-np.array(w['a']['cpu']) for w in ws);dk=sum(np.array(w['b']['disk'])-np.array(w['a']['disk']) for w in ws);sy=K[13][within(K[13][:,0],ws),3]/1e3;late=K[41][within(K[41][:,0],ws),2]/1e3
    y=within(K[5][:,0],ws);se=find(19,K[5][y,2])[:,0];sw=((se-K[5][y,0]+K[5][y,3])/1e3)[se>0]
    print(f'== {s}: all',f(x),'kinds',*[f(x&(kind==kk)) for kk in range(3)],'moving',f(x&moving),f'settle {pc(sw,50):.0f}/{pc(sw,99):.0f}',f"| cores {sum(v for m,v in c.items() if m.startswith('node'))/1e9/sp:.1f} idle {100*(cpu[3]+cpu[4])/cpu[:8].sum():.0f} steal {100*cpu[7]/cpu[:8].sum():.1f}")
    each_w=[wait[within(due,[w])&ended] for w in ws];print('  median window',*[f'{np.median([pc(y,q) for y in each_w if len(y)]):.1f}' for q in(50,90,99)],'MB/s',*[f'{n[5:]} {v/1e6/sp:.0f}' for n,v in io.most_common(4)],f"mem {ws[-1]['b']['mem']:.0f}")
    if 't' in opt:
        print('  cores,queued,kwakes:',*[f'{n[5:] if n[0]=="n" else n} {v/1e9/sp:.2f},{q[n]/1e9/sp:.2f},{k[n]/sp/1e3:.0f}' for n,v in c.most_common(11)],'| loops',*[f'{v/1e7/sp:.0f}' for v in sorted(each.values())])
        print('  /s entries syncs marks dials',*[f'{within(K[kk][:,0],ws).sum()/sp:.0f}' for kk in(23,13,20,21)],f"checked {100*(S[x&whole&(kind==0),6]>.2).mean():.1f}% sync {pc(sy,50):.2f}/{pc(sy,99):.1f}/{pc(sy,100):.0f} gate late {pc(late,50):.2f}/{pc(late,99):.2f} disk w/s {dk[4]/sp:.0f} MB/s {dk[6]/2e3/sp:.0f} busy {dk[9]/10/sp:.0f}%")
        m=K[42][within(K[42][:,0],ws),2];print('  kpackets/s',*[f'{word(w)} {n*32/sp/1e3:.1f}' for w,n in collections.Counter(m.tolist()).most_common(9)])
        m=K[43][within(K[43][:,0],ws)];z=collections.Counter()
        for r in m.tolist():z[word(r[2]),r[3]]+=r[4]
        print('  blocked ms/s/node',*[f'{a}:{b} {v/1e3/sp/12:.1f}' for (a,b),v in z.most_common(6)])
    if 'p' in opt:
      for th in('event lo','clients'):
        ths=[w for w in np.unique(K[31][:,4]) if word(w)[:3]==th[:3] or th[0]=='e' and 'loop' in word(w)];pick=lambda k:K[k][np.isin(K[k][:,4],ths)&within(K[k][:,0],ws)]
        m,l,ps=pick(31),pick(30),pick(32);n=sp*12
        print('  ',th,f'passes/s {ps[:,2].sum()/n:.0f} faults/s {ps[:,3].sum()/n:.0f}; ms/s, over 0.7, 2, 5:',*[f"{word(w)} {m[m[:,2]==w,3].sum()/1e3/n:.0f}"+''.join(f',{l[(l[:,2]==w)&(l[:,3]>o),3].sum()/1e3/n:.0f}' for o in(700,2000,5000)) for w in np.unique(m[:,2]) if m[m[:,2]==w,3].sum()/1e3/n>2])
    cols.append(x&(kind==0))
if 'b' in opt:
    B=[bands(x) for x in cols];print('          moving       mov.holds    gap         ',*[f'{s:12}' for s in sorted(G)])
    for i,n in enumerate(names):print(f'{n:9}',*[f'{a[i]:5.2f}/{b[i]:5.2f} ' for a,b in B])
if 's' in opt:
    sec=((due/1e6-T0)).astype(int);print(*[f'{s}:{pc(wait[(sec==s)&ended],50):.0f}/{pc(wait[(sec==s)&ended],99):.0f}' for s in range(sec.max())])
if 'c' in opt:print('steps by priority (count, mean records):',*[f'{p}: {(K[33][:,2]==p).sum()} {K[33][K[33][:,2]==p,3].mean():.0f}' for p in np.unique(K[33][:,2])])
if 'y' in opt:
    m=K[13][K[13][:,3]>8000];print('slow syncs',*[f'{s}:{(z:=m[(m[:,0]/1e6-T0).astype(int)==s]).shape[0]}x{z[:,3].max()/1e3:.0f}' for s in np.unique((m[:,0]/1e6-T0).astype(int))])
ALL=J['W']
for o in ([o for o in opt if '-' in o] or ['10-45','50-100'])*bool(J['args']['factors']):
    lo,hi=map(float,o.split('-'));J['W']=[w for w in ALL if lo<=w['a']['t']-T0<hi]
    if len(J['W'])<20:continue
    print(o)
    fs=[x for f in J['args']['factors'].split(',') for x in f.split('|')];rows=[];t0=J['W'][0]['a']['t'];span=J['W'][-1]['b']['t']-t0
    SP=K[5];sd=SP[:,0]-SP[:,3];se=find(19,SP[:,2])[:,0];sw=np.where(se>0,se-sd,10**7)/1e3
    for w in J['W']:
        x=within(due,[w],1e5);u=(w['a']['t']-t0)/span;cpu=sum(v[1]-w['a']['th'].get(t,[0,0])[1] for t,v in w['b']['th'].items() if v[0] in('node:main','node:clients','node:log','node:apply'))/(w['b']['t']-w['a']['t'])
        ok=lambda y,p:np.log(pc(y,p)) if len(y)>=100 else np.nan
        rows.append([f' {f} ' in f" {w['s']} " for f in fs]+[1,u,u*u,u**3]+[ok(wait[x],50),ok(wait[x],99),ok(wait[x&moving],50),ok(wait[x&moving],99),ok(sw[within(sd,[w],1e5)],95),np.log(cpu)])
    A=np.array(rows,float);out=[];errs=[]
    for j in range(len(fs)+4,A.shape[1]):
        a=A[~np.isnan(A[:,j])];X,y=a[:,:len(fs)+4],a[:,j];wt=np.ones(len(y));b=np.zeros(X.shape[1]);sg=0
        for _ in range(8 if len(y)>len(fs)+8 else 0):b=np.linalg.lstsq(X*wt[:,None],y*wt,rcond=None)[0];r=y-X@b;sg=1.48*np.median(abs(r));wt=np.sqrt(np.minimum(1,1.3*sg/np.maximum(abs(r),1e-9)))
        out.append(100*(np.exp(b)-1));errs.append(200*sg/np.sqrt(max(1,len(y))))
    print('% p50 p99 mov50 mov99 settle95 cpu; err',*[f'{e:.0f}' for e in errs])
    for i,f in enumerate(fs):print(f,*[f'{o[i]:+.0f}' for o in out])
if 'z' in opt:
    B=[bands(x) for x in cols];print(*[f'{n} '+' '.join(f'{B[j][0][i]:.1f}/{B[j][1][i]:.1f}' for j in(0,len(B)-1))+';' for i,n in enumerate(names)],f'holds {S[moving&(kind==1)&whole,6].mean():.1f}')
if 'e' in opt:
    lo,hi=map(float,[o for o in opt if '-' in o][0].split('-'));x=(due/1e6-T0>=lo)&(due/1e6-T0<hi)&(kind==0)&ended;cut=pc(wait[x],98.5);slow=x&(wait>cut);b=((due/1e6-T0)*20).astype(int)
    n=np.bincount(b[slow]);top=np.argsort(-n);print(f'over {cut:.1f}: share in the worst 5,20,50,100 of',int((hi-lo)*20),'bins',*[f'{n[top[:k]].sum()/n.sum():.2f}' for k in(5,20,50,100)])
    for i in sorted(top[:24]):
        y=slow&(b==i);z=y&whole;t0=(T0+i/20)*1e6;near=lambda m:m[(m[:,0]>t0)&(m[:,0]<t0+8e4)];L=near(K[30]);L=L[np.argsort(-L[:,3])[:4]];st=S[z].mean(0) if z.any() else np.zeros(len(names));sy=near(K[13])[:,3]
        print(f'{i/20:.2f} {y.sum()}/{(x&(b==i)).sum()} mov {(y&moving).sum()} w {wait[y].mean():.0f} leaders {len(np.unique(d[9][y,3]))}',*[f'{names[j]}:{st[j]:.0f}' for j in np.argsort(-st)[:3]],'|',*[f'{word(r[4])[0]}{r[5]}.{word(r[2])}:{r[3]/1e3:.0f}' for r in L.tolist()],f'| sync {sy.max()/1e3 if len(sy) else 0:.0f}',*[word(r[2]) for r in near(K[40]).tolist()])
if 'f' in opt:
  for o in [o for o in opt if '-' in o]:
    lo,hi=map(float,o.split('-'));u=due/1e6-T0;x=(u>=lo)&(u<hi)&(kind==0)&ended;slow=x&(wait>pc(wait[x],98))
    print(o,'slowest 2% by 20th of a second:',*(np.bincount((u[slow]%1*20).astype(int),minlength=20)*100//slow.sum()))
  for name in sorted(glob.glob(D+'/perf.*')):
    import subprocess
    rows=[l.split(None,3) for l in subprocess.run(['perf','script','-i',name,'-F','comm,time,ip,sym'],capture_output=True,text=True).stdout.replace('tokio-','').splitlines()];rows=[r for r in rows if len(r)==4 and r[1][-1]==':']
    t=np.array([float(r[1][:-1]) for r in rows])+J['mono'];t0=t.min();nb=int((t.max()-t0)*100);b=((t-t0)*100).astype(int);mid=((due/1e6+wait/2e3-t0)*100).astype(int);x=(mid>=0)&(mid<nb)&(kind==0)&ended
    m=np.array([pc(wait[x&(mid==i)],75) for i in range(nb)]);base=np.array([np.median(m[max(0,i-100):i+100]) for i in range(nb)]);bad=np.r_[m/base>pc(m/base,93),[False]*2];bad=bad|np.roll(bad,-1)
    print(name[-7:],f'bad bins {bad.mean():.2f}: p75 {m[bad[:nb]].mean():.0f} vs {m[~bad[:nb]].mean():.0f}');w=np.where(bad[b],1/bad.sum(),-1/(~bad).sum())/10
    for keyf,n in((lambda r:r[0],10),(lambda r:r[0][:5]+':'+r[3][-44:],22)):
        c=collections.Counter();a=collections.Counter()
        for r,v in zip(rows,w.tolist()):c[keyf(r)]+=v;a[keyf(r)]+=.1/nb
        print('  excess cores (mean):',*[f'{k} {v:+.2f}({a[k]:.2f})' for k,v in c.most_common(n)],f'| samples {sum(c.values()):+.1f}')
if 'g' in opt:print('purges',len(K[44]),'ms',*[f'{pc(K[44][:,2],q)/1e3:.1f}' for q in(50,90,100)],'MB',*[f'{pc(K[44][:,3],q)/1e6:.0f}' for q in(50,90,100)])
