import sys,os,time,collections,json,glob
d=sys.argv[1]; t0=time.time(); tot=collections.Counter(); last=None
while True:
    time.sleep(4)
    try: pids=[n['pid'] for f in glob.glob(d+'/**/cluster.json',recursive=False)+glob.glob(d+'/cluster.json') for n in json.load(open(f))['nodes']]
    except Exception: continue
    c=collections.Counter(); r=0
    for p in pids[:5]+pids[5::8]:
        for t in glob.glob(f'/proc/{p}/task/*'):
            try:
                s=open(t+'/stat').read(); st=s[s.rindex(')')+2]
                r+=st=='R'
                if st=='D':
                    fr=[l.split()[1].split('+')[0] for l in open(t+'/stack')]
                    sc=[f for f in fr if 'x64_sys' in f or f.startswith('ksys')]
                    c[(s[s.index('(')+1:s.rindex(')')],sc[0] if sc else '','<'.join(fr[:3]))]+=1
            except Exception: pass
    m={l.split(':')[0]:int(l.split()[1])>>10 for l in open('/proc/meminfo')}
    ds=[list(map(int,l.split()[3:])) for l in open('/proc/diskstats') if l.split()[2]=='vda'][0]
    cpu=list(map(int,open('/proc/stat').readline().split()[1:]))
    now=ds+cpu; dl=[a-b for a,b in zip(now,last or now)]; last=now; n=len(ds)
    print(f"{time.time()-t0:4.0f} {time.strftime('%T')} dirty={m['Dirty']} wb={m['Writeback']} wr={dl[4]} MB={dl[6]>>11} disc={dl[11]} fl={dl[15]} us={dl[n]+dl[n+1]} sy={dl[n+2]} id={dl[n+3]+dl[n+4]} st={dl[n+7]} R={r} D={sum(c.values())}",c.most_common(3),flush=True)
